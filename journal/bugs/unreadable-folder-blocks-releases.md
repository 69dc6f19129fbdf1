# A folder that the agent could not open blocked every release

**Showed.** Under `--local`, a folder of mode 700 in `current` failed each sync with "permission denied".

**Found by.** A model tester, at e4c7020e.

**Cause.** The search for local files returned its first error.

**Fix.** What the agent may not read is not local. It is named in a warning, and set aside with its version.

**Test.** `TestWhatCannotBeReadHoldsUpNothing`.
