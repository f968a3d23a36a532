package org.signonce.cluster.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Consecutive loopback ports that no other local cluster uses.
 *
 * <p>Ports are divided into blocks, and a listening socket on the first port of a block is its lock. The kernel makes
 * that lock exclusive between processes and releases it when the holder dies. Blocks outside the ephemeral range come first, so
 * that an outgoing connection never takes the port of a node that is restarting.
 *
 * <p>A cluster outlives its launcher, and binds no port while it is stopped. So it also {@linkplain #assignTo assigns} its blocks
 * to its directory: a link in the temporary directory names a marker file, and the block is taken while that file exists.
 */
public final class PortReservation implements AutoCloseable {
    private static final int FIRST_PORT = 10_240;
    private static final int BLOCK_SIZE = 128;
    private static final int END_PORT = 65_536;
    private static final Path LINK_DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));

    /** The ports that the kernel gives to outgoing connections, with inclusive bounds. */
    record EphemeralRange(int firstPort, int lastPort) {
        /** Covers the defaults of Linux and macOS. */
        private static final EphemeralRange DEFAULT = new EphemeralRange(32_768, END_PORT - 1);

        static EphemeralRange read(Path file) throws IOException {
            if (!Files.isReadable(file)) {
                return DEFAULT;
            }
            String[] bounds = Files.readAllLines(file).getFirst().strip().split("\\s+", 2);
            return new EphemeralRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
        }

        boolean overlapsBlock(int lockPort) {
            return lockPort <= lastPort && firstPort < lockPort + BLOCK_SIZE;
        }
    }

    private final List<ServerSocket> locks;

    private PortReservation(List<ServerSocket> locks) {
        this.locks = locks;
    }

    /** Reserves {@code slotCount} slots of {@code portsPerSlot} consecutive ports. */
    public static PortReservation reserve(int slotCount, int portsPerSlot) throws IOException {
        return reserve(slotCount, portsPerSlot, EphemeralRange.read(Path.of("/proc/sys/net/ipv4/ip_local_port_range")));
    }

    static PortReservation reserve(int slotCount, int portsPerSlot, EphemeralRange ephemeralRange) throws IOException {
        List<Integer> lockPorts = new ArrayList<>();
        for (int port = FIRST_PORT; port < END_PORT; port += BLOCK_SIZE) {
            lockPorts.add(port);
        }
        Collections.shuffle(lockPorts);
        lockPorts.sort(Comparator.comparing(ephemeralRange::overlapsBlock));
        return reserveBlocks(Math.ceilDiv(slotCount, (BLOCK_SIZE - 1) / portsPerSlot), lockPorts);
    }

    /** Reserves the first {@code blockCount} free blocks among those that start at {@code lockPorts}. */
    static PortReservation reserveBlocks(int blockCount, List<Integer> lockPorts) throws IOException {
        var reservation = new PortReservation(new ArrayList<>());
        for (int i = 0; i < lockPorts.size() && reservation.locks.size() < blockCount; i++) {
            reservation.tryLockBlock(lockPorts.get(i));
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

    /** Keeps the ports reserved after {@link #close}, until {@code markerDirectory} is deleted. */
    void assignTo(Path markerDirectory) throws IOException {
        Files.createDirectories(markerDirectory);
        for (ServerSocket lock : locks) {
            Path marker = markerDirectory.toAbsolutePath().resolve(Integer.toString(lock.getLocalPort()));
            Files.write(marker, new byte[0]);
            try {
                Files.createSymbolicLink(getLink(lock.getLocalPort()), marker);
            } catch (FileAlreadyExistsException assignedInAnotherNetworkNamespace) {
                // Only a process with other loopback ports can have held the same lock meanwhile.
            }
        }
    }

    private static Path getLink(int lockPort) {
        return LINK_DIRECTORY.resolve("signonce-ports-" + lockPort);
    }

    private void tryLockBlock(int lockPort) throws IOException {
        ServerSocket lock = new ServerSocket();
        try {
            lock.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), lockPort));
            Path link = getLink(lockPort);
            if (Files.isSymbolicLink(link) && !Files.notExists(Files.readSymbolicLink(link))) {
                lock.close();
                return;
            }
            Files.deleteIfExists(link);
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
