package org.signonce.ledger.history;

import java.io.IOException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;

/** Release 0.3.0 wrote the partition into the name of a block file with the digits of its locale. The checksums cover that name. */
final class LocalizedFiles {
    private static final int PIECE_BYTES = 1 << 20;

    private LocalizedFiles() {}

    /** Rewrites each such file for which {@code isOwn} holds under its ASCII name. A damaged one is left in place. Blocks. */
    static void convertAll(Disk disk, Predicate<BlockFile> isOwn) throws IOException {
        for (String name : disk.listFiles()) {
            BlockFile target = BlockFile.parseName(replaceDigits(name));
            if (target != null
                    && !target.getName().equals(name)
                    && isOwn.test(target)
                    && !disk.exists(target.getName())) {
                convertFile(
                        disk,
                        new BlockFile(
                                name.substring(0, name.indexOf('.')), target.start(), target.end(), target.replica()),
                        target);
            }
        }
    }

    private static void convertFile(Disk disk, BlockFile source, BlockFile target) throws IOException {
        String partialName = target.getName() + ".partial";
        long offset = source.start();
        boolean isWhole;
        try (DiskFile input = disk.open(source.getName());
                DiskFile output = disk.open(partialName)) {
            for (int length = PIECE_BYTES; length == PIECE_BYTES; offset += length) {
                byte[] piece = source.read(input, offset, PIECE_BYTES);
                target.write(output, offset, piece);
                length = piece.length;
            }
            output.sync();
            isWhole = source.toFileSize(offset) == input.getSize();
        }
        disk.rename(partialName, target.getName());
        disk.syncDirectory();
        if (isWhole) {
            disk.delete(source.getName());
        }
    }

    private static String replaceDigits(String name) {
        return name.codePoints()
                .mapToObj(point ->
                        Character.toString(Character.isDigit(point) ? '0' + Character.digit(point, 10) : point))
                .collect(Collectors.joining());
    }
}
