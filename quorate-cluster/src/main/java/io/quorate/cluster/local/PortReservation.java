package io.quorate.cluster.local;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A range of free loopback ports for a temporary cluster.
 *
 * <p>A byte-range lock keeps other reservations out of the range, also while a killed node's ports are unbound. The
 * range is below the kernel's ephemeral ports, so outgoing connections cannot take them either.
 */
public final class PortReservation implements AutoCloseable {
    private static final int FIRST_PORT = 4_000;
    private static final int PORT_LIMIT = 32_768;

    // Never closed: closing any descriptor of a file releases all of the process's locks on it.
    private static @Nullable FileChannel lockChannel;

    private final FileLock lock;

    private PortReservation(FileLock lock) {
        this.lock = lock;
    }

    /** Reserves the ports of {@code groupCount} groups, their routers and their coordinators. */
    public static synchronized PortReservation reservePorts(int groupCount) {
        int portCount = PortLayout.SERVICE_PORT_COUNT
                + groupCount * LocalTopology.NODES_PER_GROUP * PortLayout.PORTS_PER_PROCESS;
        try {
            for (int basePort = FIRST_PORT; basePort + portCount <= PORT_LIMIT; basePort += portCount) {
                FileLock lock = tryLockRange(basePort, portCount);
                if (lock != null) {
                    if (IntStream.range(basePort, basePort + portCount)
                            .mapToObj(Address::ofLoopback)
                            .allMatch(PortReservation::isBindable)) {
                        return new PortReservation(lock);
                    }
                    lock.release();
                }
            }
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot reserve ports", e);
        }
        throw OperationException.ofRefusal(
                "no %d consecutive free ports between %d and %d".formatted(portCount, FIRST_PORT, PORT_LIMIT));
    }

    public PortLayout getLayout() {
        int basePort = (int) lock.position();
        return new PortLayout(basePort + PortLayout.SERVICE_PORT_COUNT, basePort);
    }

    @Override
    public void close() {
        try {
            lock.release();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean isBindable(Address address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(address.toSocketAddress());
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static @Nullable FileLock tryLockRange(int basePort, int portCount) throws IOException {
        if (lockChannel == null) {
            // Not java.io.tmpdir, which can differ between the processes that compete for ports.
            Path file = Path.of("/tmp", "quorate-ports-" + System.getProperty("user.name") + ".lock");
            lockChannel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
        }
        try {
            return lockChannel.tryLock(basePort, portCount, false);
        } catch (OverlappingFileLockException e) {
            return null;
        }
    }
}
