package org.signonce.ledger.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.signonce.runtime.storage.Disk;

/**
 * The result of checking a directory of block files without a node.
 *
 * @param problems each damaged or short file, and each gap before or between the files of a stream
 */
public record ArchiveReport(int fileCount, long verifiedBytes, List<String> problems) {
    /** Reads every block. */
    public static ArchiveReport verify(Disk archive) throws IOException {
        List<BlockFile> files = StreamStore.listFiles(archive);
        List<String> problems = new ArrayList<>();
        Map<String, Long> endsByCopy = new HashMap<>();
        long verifiedBytes = 0;
        for (BlockFile file : files) {
            String copy = file.streamName() + " of the " + file.replica();
            long expectedStart = Objects.requireNonNullElse(endsByCopy.put(copy, file.end()), 0L);
            if (file.start() > expectedStart) {
                problems.add("%s lacks the offsets %016x to %016x".formatted(copy, expectedStart, file.start()));
            }
            long intactEnd = file.verify(archive);
            verifiedBytes += intactEnd - file.start();
            if (intactEnd < file.end()) {
                problems.add("%s is damaged at offset %016x".formatted(file.getName(), intactEnd));
            }
        }
        return new ArchiveReport(files.size(), verifiedBytes, problems);
    }
}
