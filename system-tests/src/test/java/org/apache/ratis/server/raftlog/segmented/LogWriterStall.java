package org.apache.ratis.server.raftlog.segmented;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/** Blocks the log writer of a Ratis peer, as a stalled disk does. Create it before the peers start. */
public final class LogWriterStall implements AutoCloseable {
    private final Map<String, DataBlockingQueue<SegmentedRaftLog.Task>> queuesByPeerId = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> resumption = new CompletableFuture<>();

    @SuppressWarnings("unchecked") // Ratis passes a starting writer's queue as an Object.
    public LogWriterStall() {
        CodeInjectionForTesting.put(SegmentedRaftLogWorker.RUN_WORKER, (peerId, _, arguments) -> {
            queuesByPeerId.put(peerId.toString(), (DataBlockingQueue<SegmentedRaftLog.Task>) arguments[0]);
            return true;
        });
    }

    public void stallWriter(String peerId) {
        queuesByPeerId.get(peerId).offer(new SegmentedRaftLog.Task() {
            @Override
            void execute() {
                resumption.join();
            }

            @Override
            long getEndIndex() {
                return 0;
            }
        });
    }

    @Override
    public void close() {
        CodeInjectionForTesting.remove(SegmentedRaftLogWorker.RUN_WORKER);
        resumption.complete(null);
    }
}
