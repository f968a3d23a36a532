package org.signonce.gateway.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;

/**
 * A client of the wallet API. Each component is an IPv4 address or an IPv6 /64.
 *
 * @param forwardedPrefix as the peer at {@code addressPrefix} states it, so it only divides that peer's share
 */
record WalletClient(long addressPrefix, long forwardedPrefix) {
    static WalletClient fromRequest(InetAddress address, HttpHeaders headers) {
        String forwarded = String.join(",", headers.getAll("x-forwarded-for"));
        // A proxy appends its client's address to those that the client has claimed.
        byte[] last = NetUtil.createByteArrayFromIpAddressString(
                forwarded.substring(forwarded.lastIndexOf(',') + 1).strip());
        return new WalletClient(computePrefix(address.getAddress()), last == null ? 0 : computePrefix(last));
    }

    private static long computePrefix(byte[] address) {
        ByteBuffer bytes = ByteBuffer.wrap(address);
        // An IPv4-mapped address starts with zeros.
        return address.length > Long.BYTES && bytes.getLong(0) != 0
                ? bytes.getLong(0)
                : Integer.toUnsignedLong(bytes.getInt(address.length - Integer.BYTES));
    }
}
