# E8: advice on a wrong model could not work for a training receipt or a comparison

**Status:** fixed

**Found by:** an independent test of the web pages.

The first was told to fetch the receipt again, and the second to give the file that was submitted. Each is now told which file passes.

Test: `receipt.TestAdviceOnAnotherModelNamesAFileThatWouldPass`.
