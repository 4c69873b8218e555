# E4: a receipt recommended an export, and then refused it with no way on

**Status:** fixed

**Found by:** an independent test of the web pages.

A receipt names the integer model, and an export is another file. The refusal now says how to tie them: check the receipt with the `.model` file, export that again, and compare.

Test: `receipt.TestAdviceOnAnotherModelNamesAFileThatWouldPass`.
