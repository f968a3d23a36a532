# Adding a gateway group or a lane did harm

**Found by** an independent tester (a model), in four forms.

| Form | Cause | Fix |
|---|---|---|
| The new lane accepted committees below the acquirer's floor on 2k-n, also through the old gateways | The new `node.json` had only the topology's settings, and a gateway forwarded a payment without its own check | The command reads the running gateways' settings (`gateway.get_setup`) and copies those that they share. It refuses if they differ in a policy setting, run an older release, or have another reversal key than the directory. A gateway applies its floor before it forwards |
| An operator refused intact locks | To align with the lanes, the controller merged a reopened shard with its neighbor, and the result took the higher `min_lock_height` | It only splits if the two heights differ |
| After a failed write, the command could not be repeated | The retry record was discarded for an exit code of 2, although the manifest had the group | The operation counts as half done before the first write |
| `certificate renew` from an older backup skipped a group, and exited with 0 | Only an operator's directory was checked against the network | The acquirer's is checked before any change, and `node recover` records a gateway |
| `node recover` recorded exchanged addresses in every network file, and dropped the gateway's edited settings | It trusted its arguments, and used the topology's settings | The running gateways report their acquirer's addresses, which also covers a gateway that is down. The command refuses another address before any change, and copies the settings |

The settings are read over RPC and not from the directory's copies of `node.json`, because gateways on other machines are edited there. The check of a renewal uses a new administrator certificate in memory, because that
of an old backup may have expired. If no gateway answers, the renewal proceeds, since an expired certificate is its main use, and it then fails for each node that it cannot reach.

**Cost.** A lane that holds a reopened shard keeps two shards at that operator, which doubles its requests there, until the operator runs `shard merge`. A gateway that does not know a payment's committee no longer forwards it.

**Tests.** `AddGatewayGroupTest`, `ShardPlannerTest` and `LaneForwardingTest.gatewayAppliesItsFloorToThePaymentsOfAnotherLane`.
