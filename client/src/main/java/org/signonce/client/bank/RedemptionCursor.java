package org.signonce.client.bank;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.protocol.crypto.NetworkId;

/** The index of the next redemption in each partition. Its text starts with a part of the network ID. */
public record RedemptionCursor(NetworkId networkId, List<Long> indexes) {
    /** An empty {@code text} is the start of the list. */
    public static RedemptionCursor parseText(NetworkId networkId, int partitionCount, String text) {
        if (text.isEmpty()) {
            return new RedemptionCursor(networkId, Collections.nCopies(partitionCount, 0L));
        }
        if (!text.matches(formatPrefix(networkId) + "(-[0-9]{1,18}){" + partitionCount + "}")) {
            throw new IllegalArgumentException(
                    "cursor must be the next cursor of an earlier list of this network, got '%s'".formatted(text));
        }
        return new RedemptionCursor(
                networkId,
                Stream.of(text.split("-", -1)).skip(1).map(Long::valueOf).toList());
    }

    public String formatText() {
        return formatPrefix(networkId)
                + indexes.stream().map(index -> "-" + index).collect(Collectors.joining());
    }

    private static String formatPrefix(NetworkId networkId) {
        return networkId.toString().substring(0, 8);
    }
}
