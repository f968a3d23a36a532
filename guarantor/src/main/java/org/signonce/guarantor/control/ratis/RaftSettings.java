package org.signonce.guarantor.control.ratis;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The tuning of the shard map's consensus group.
 *
 * @param electionTimeout a follower starts an election after 1 to 1.5 times this; heartbeats are sent at half of it
 * @param voterTimeout a voter that is unreachable for this long is replaced if the operator has a spare node
 * @param snapshotIntervalEntries log entries between two snapshots
 */
public record RaftSettings(Duration electionTimeout, Duration voterTimeout, int snapshotIntervalEntries) {
    public static final RaftSettings DEFAULT = new RaftSettings(Duration.ofSeconds(1), Duration.ofSeconds(30), 256);

    RaftProperties toProperties(RaftDirectory directory) {
        var properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RaftTransport.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.root().toFile()));

        TimeDuration timeout = TimeDuration.valueOf(electionTimeout.toMillis(), TimeUnit.MILLISECONDS);
        Rpc.setTimeoutMin(properties, timeout);
        Rpc.setTimeoutMax(properties, timeout.multiply(1.5));
        Rpc.setSleepTime(properties, timeout.multiply(0.2));
        RaftServerConfigKeys.setStagingTimeout(properties, timeout.multiply(10));
        // By default a leader that lost its majority stays out of elections for 10 s, and with 4 voters it may be the
        // only one whose log is recent enough to win.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, timeout);
        // By default a pause of 60 s closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
        RaftServerConfigKeys.setSleepDeviationThreshold(properties, timeout);

        // An entry counts as replicated only after its fsync.
        Log.setUnsafeFlushEnabled(properties, false);
        Log.setAsyncFlushEnabled(properties, false);
        // RaftReceiver orders appends. Ratis's own ordering would fail every append after the first that fails.
        Log.setAppendEntriesComposeEnabled(properties, false);
        // A power loss can tear the last entry on every voter at once, and the default policy then refuses to start.
        // Damage elsewhere in the last segment is truncated too, which AcknowledgedIndex reveals.
        Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
        // Metadata entries only record the commit index, at the cost of a second fsync for each update.
        Log.setLogMetadataEnabled(properties, false);
        // This limits one entry, which holds a whole shard map. The write buffer must be larger.
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf("6MB"));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf("6145KB"));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("1MB"));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("64KB"));

        Snapshot.setAutoTriggerEnabled(properties, true);
        Snapshot.setAutoTriggerThreshold(properties, snapshotIntervalEntries);
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        Snapshot.setRetentionFileNum(properties, 2);
        Log.setPurgeGap(properties, snapshotIntervalEntries);
        Log.setPurgeUptoSnapshotIndex(properties, true);
        return properties;
    }
}
