# A small seal could take gigabytes of memory

**Showed.** A seal of a few kilobytes took great memory to parse. The tester's own case was lost, so the cases of the test were made from the code.

**Found by.** A model tester, on bad input.

**Cause.** The index may unfold to 128 MiB of JSON, and the listing to 8 million entries and 2 GiB of names, whatever the seal's size. A deep name also implies up to a thousand folders.

**Fix.** Each is weighed in constant memory before it is decoded, and may take 160 MiB and 64 bytes for each byte of the seal. Any other seal counts as damaged. A file with bytes pays for itself by its entry in the table, and `mete seal` pads the seal of a tree that has few such files.

**Cost.** One more pass over both. An earlier release's seal of over half a million empty files or links, with very regular names and little else, may have to be made again.

**Test.** `TestASmallSealCannotUnfoldToMuchMemory` and `TestASealOfATreeWithNoBytesIsPaddedToItsWeight`.
