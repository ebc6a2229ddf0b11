package io.quorate.router;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Socket;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Makes Linux discard the packets that reach a socket of this process, without acknowledging them. */
final class SocketFilter {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;
    private static final short BPF_RET = 6;
    private static final int ADDRESS_BYTES = 128;
    private static final MethodHandle GET_LOCAL_ADDRESS = findFunction("getsockname", JAVA_INT, ADDRESS, ADDRESS);
    private static final MethodHandle GET_REMOTE_ADDRESS = findFunction("getpeername", JAVA_INT, ADDRESS, ADDRESS);
    private static final MethodHandle SET_OPTION =
            findFunction("setsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);

    private SocketFilter() {}

    static void setDropsPackets(Socket socket, boolean dropsPackets) throws Throwable {
        try (Arena arena = Arena.ofConfined();
                Stream<Path> files = Files.list(Path.of("/proc/self/fd"))) {
            // A sock_fprog with one instruction, which returns the number of bytes to accept.
            short mask = (short) (dropsPackets ? 0 : -1);
            MemorySegment program = arena.allocate(ADDRESS, 2);
            program.set(JAVA_SHORT, 0, (short) 1);
            program.setAtIndex(ADDRESS, 1, arena.allocateFrom(JAVA_SHORT, new short[] {BPF_RET, 0, mask, mask}));
            for (Path file : files.toList()) {
                int descriptor = Integer.parseInt(file.getFileName().toString());
                if (readPort(GET_LOCAL_ADDRESS, descriptor, arena) == socket.getLocalPort()
                        && readPort(GET_REMOTE_ADDRESS, descriptor, arena) == socket.getPort()) {
                    int result = (int) SET_OPTION.invokeExact(
                            descriptor, SOL_SOCKET, SO_ATTACH_FILTER, program, (int) program.byteSize());
                    assertThat(result == 0 || socket.isClosed())
                            .as("SO_ATTACH_FILTER succeeded")
                            .isTrue();
                }
            }
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }

    private static int readPort(MethodHandle function, int descriptor, Arena arena) throws Throwable {
        MemorySegment address = arena.allocate(ADDRESS_BYTES, Long.BYTES);
        int result = (int) function.invokeExact(descriptor, address, arena.allocateFrom(JAVA_INT, ADDRESS_BYTES));
        return result == 0
                ? Short.toUnsignedInt(address.getAtIndex(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), 1))
                : -1;
    }
}
