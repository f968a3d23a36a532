# The TypeScript terminal ignored weights and hedged without limit

| | |
|---|---|
| Found by | A model that compared the two SDKs |
| Symptom | It kept sending taps to a gateway that was reported slow or silent, and doubled its requests in a slow network |
| Cause | The weights, the ban on hedges and the hedge budget had been added to the Java terminal only |
| Fix | It uses method 435 and the Java terminal's rules, also for probes, homes of payment IDs and repeated measurements. Both SDKs lost their own failover, which the weights replace |
| Cost | One more call on a terminal's first tap. A lane with under 20 taps a second has no weights, so there each tap that a gateway refuses for overload is repeated elsewhere instead of avoiding it |
| Tests | `gateway-weights.test.ts` and `gateway-router.test.ts`. `HedgeVectorsTest` and `hedge-vectors.test.ts` read the same `docs/protocol/hedge-vectors.txt`. |
