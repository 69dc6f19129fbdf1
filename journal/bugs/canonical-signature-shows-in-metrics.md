# A signature in `--canonical` showed in the metrics

**Found by** a model tester, on sources.

**How it showed.** The dataset's label had the URL's query.

**Cause.** Only the main URL was redacted.

**Fix.** Whichever names the dataset is.

**Test.** `TestADatasetsNameShowsNoSecret`.
