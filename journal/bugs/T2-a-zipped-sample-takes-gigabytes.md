# T2: a zipped sample of 50 kB took gigabytes to read

**Status:** fixed

**Found by:** an independent test of limits.

A blank row of 40 million commas took 3 to 4 GiB at operators, hospitals and teams. The table was unpacked whole, and the CSV library keeps tens of bytes for each cell of a row.

An archive's table is now read as a stream. Any table but a hospital's own is first scanned for a row of over 524,288 cells and named files, or 8 MiB. Both grow with a file of over 4 MiB.
An archive whose names have very many levels of folders is refused too, since the library lists each level.

It costs one more pass over the table. One patient is still decoded before being charged, so an input whose terms allow a hundred million values can take four bytes for each.

Test: `records.TestASmallArchiveIsRefusedBeforeItTakesMuchMemory`.
