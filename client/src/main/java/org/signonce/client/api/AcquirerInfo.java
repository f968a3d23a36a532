package org.signonce.client.api;

import java.util.List;
import org.signonce.protocol.crypto.PublicKey;

/** What a gateway says about its acquirer, and about the key of the request. */
public record AcquirerInfo(
        String networkId, PublicKey reversalKey, int partitionCount, String name, List<String> scopes) {}
