package org.signonce.cluster.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive loopback ports that no other local cluster uses.
 *
 * <p>Ports are divided into blocks, and a listening socket on the first port of a block is its lock. The kernel makes
 * that lock exclusive between processes and releases it when the holder dies. A cluster that outlives its launcher is
 * recognized by its bound ports. The blocks lie below the ephemeral range, so that an outgoing connection never takes
 * the port of a node that is restarting.
 */
public final class PortReservation implements AutoCloseable {
    private static final int FIRST_PORT = 16_384;
    private static final int BLOCK_SIZE = 128;
    private static final int BLOCK_COUNT = 128;

    private final List<ServerSocket> locks;

    private PortReservation(List<ServerSocket> locks) {
        this.locks = locks;
    }

    /** Reserves {@code slotCount} slots of {@code portsPerSlot} consecutive ports. */
    public static PortReservation reserve(int slotCount, int portsPerSlot) throws IOException {
        int blockCount = Math.ceilDiv(slotCount, (BLOCK_SIZE - 1) / portsPerSlot);
        int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        var reservation = new PortReservation(new ArrayList<>());
        for (int i = 0; i < BLOCK_COUNT && reservation.locks.size() < blockCount; i++) {
            reservation.tryLockBlock(FIRST_PORT + (firstBlock + i) % BLOCK_COUNT * BLOCK_SIZE);
        }
        if (reservation.locks.size() < blockCount) {
            reservation.close();
            throw new IOException("fewer than %d blocks of %d loopback ports are free from port %d"
                    .formatted(blockCount, BLOCK_SIZE, FIRST_PORT));
        }
        return reservation;
    }

    /** Returns the first of the {@code portsPerSlot} consecutive ports of a slot. */
    public int getFirstPort(int slotIndex, int portsPerSlot) {
        int slotsPerBlock = (BLOCK_SIZE - 1) / portsPerSlot;
        return locks.get(slotIndex / slotsPerBlock).getLocalPort() + 1 + slotIndex % slotsPerBlock * portsPerSlot;
    }

    private void tryLockBlock(int lockPort) throws IOException {
        ServerSocket lock = new ServerSocket();
        try {
            lock.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), lockPort));
            for (int port = lockPort + 1; port < lockPort + BLOCK_SIZE; port++) {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            }
            locks.add(lock);
        } catch (IOException portInUse) {
            lock.close();
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket lock : locks) {
            lock.close();
        }
    }
}
