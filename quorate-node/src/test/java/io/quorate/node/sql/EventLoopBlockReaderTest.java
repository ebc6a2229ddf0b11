package io.quorate.node.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoop;
import io.quorate.cluster.NettyTransport;
import io.quorate.platform.BlockFile;
import io.quorate.platform.EventLoopReaders;
import io.quorate.testing.RecordedRead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class EventLoopBlockReaderTest {
    private static final byte[] CONTENT = {1, 2, 3};

    /** More than any kernel grants. */
    private static final int REFUSED_SLOT_COUNT = 1 << 23;

    private final List<EventLoop> loops = new ArrayList<>();
    private BlockFile file;

    @BeforeEach
    void openFile(@TempDir Path directory) throws IOException {
        file = BlockFile.open(
                Files.write(directory.resolve("file"), CONTENT, StandardOpenOption.CREATE, StandardOpenOption.SYNC));
        assumeTrue(file.isDirect() && NettyTransport.canWatchDescriptors(), "no direct reads or no epoll transport");
    }

    @AfterEach
    void closeLoops() {
        loops.forEach(loop -> loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly());
        file.close();
    }

    private EventLoop startLoop(int slotCount) {
        loops.add(new SqlEventLoops(1, slotCount, () -> false, () -> false, () -> 0)
                .getGroup()
                .next());
        return loops.getLast();
    }

    private RecordedRead startRead() {
        RecordedRead read = new RecordedRead();
        requireNonNull(EventLoopReaders.findCurrent()).startRead(file, 0, CONTENT.length, read);
        return read;
    }

    /** Starts each read in the callback of the previous one. */
    private CompletableFuture<RecordedRead> readRepeatedly(EventLoop loop, int remainingCount) {
        RecordedRead read = startRead();
        return read.getCompletion().thenCompose(thread -> {
            assertThat(loop.inEventLoop(thread)).isTrue();
            assertThat(read.getBytes()).isEqualTo(CONTENT);
            return remainingCount == 1
                    ? CompletableFuture.completedFuture(read)
                    : readRepeatedly(loop, remainingCount - 1);
        });
    }

    @Test
    void completesChainedReadsOnOtherwiseIdleLoop() throws Exception {
        EventLoop loop = startLoop(2);
        // The timer alone would complete four reads a second.
        RecordedRead last = CompletableFuture.completedFuture(500)
                .thenComposeAsync(count -> readRepeatedly(loop, count), loop)
                .get(1, TimeUnit.MINUTES);

        assertThat(last.getBytes()).isEqualTo(CONTENT);
        assertThat(EventLoopReaders.findCurrent()).isNull();
    }

    @Test
    void failsReadAndOffersNoReaderAfterKernelRefusesContext() throws Exception {
        EventLoop loop = startLoop(REFUSED_SLOT_COUNT);
        RecordedRead read = loop.submit(this::startRead).get();
        read.getCompletion().get();

        assertThat(read.getFailure()).hasMessageStartingWith("io_setup failed");
        assertThat(loop.submit(EventLoopReaders::findCurrent).get()).isNull();
    }

    @Test
    void completesReadThatIsPendingAtShutdown() throws Exception {
        EventLoop loop = startLoop(2);
        RecordedRead read = loop.submit(() -> {
                    var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
                    return startRead();
                })
                .get();
        loop.terminationFuture().await();

        assertThat(read.getFailure()).hasMessageEndingWith("the reader is closed");
    }
}
