# Client stores missed damage, or invented it

An independent tester (a model) found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A Java wallet without its oldest log file paid a request ID again | A lost first segment looked like a freed one | The seal also holds the first needed position, and a segment is freed only after that | `IntentLogTest` |
| An intact Node.js store never opened again | The table check took five bytes of a value for a block's checksum | It backtracks. Reading the index instead would need a Snappy decoder | `store.test.ts` |
| A browser terminal reversed an accepted tap, or forgot its reversals | Chromium drops a truncated log's end, and replaces a damaged database | The commits are also counted in the Cache API, at one write each | `wallet-pages-test.js` |
