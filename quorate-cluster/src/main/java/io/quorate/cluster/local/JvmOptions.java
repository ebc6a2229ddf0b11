package io.quorate.cluster.local;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.NodeMemory;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.RouterConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The JVM options of the server processes. {@link LocalCluster} and {@code bin/quorate} both apply them. */
public final class JvmOptions {
    /** Holds space-separated options that follow, and so override, the built-in ones. */
    private static final String OVERRIDE_VARIABLE = "QUORATE_JAVA_OPTIONS";

    private static final String MALLOC_VARIABLE = "GLIBC_TUNABLES";

    private static final String MARKER_VARIABLE = "QUORATE_OUT_OF_MEMORY_MARKER";
    /** The JVM passes the command to a shell, which reads the path from the variable, and so cannot execute a part of it. */
    private static final String MARKER_OPTION = "-XX:OnOutOfMemoryError=:>\"$" + MARKER_VARIABLE + "\"";

    private static final List<String> COMMON = List.of(
            "--sun-misc-unsafe-memory-access=allow",
            "-Djava.library.path=" + Installation.getNativeLibraryDirectory(),
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+PerfDisableSharedMem",
            "-Dio.netty.jfr.enabled=false",
            "-Dio.netty.leakDetection.level=disabled");

    /** Cheaper compilations bring a new process and a first migration to full speed sooner. */
    private static final List<String> QUICK_COMPILATION =
            List.of("-XX:InlineSmallCode=800", "-XX:LoopOptsCount=5", "-XX:LoopMaxUnroll=1", "-XX:-LoopUnswitching");

    /**
     * journal/commit-path.md has the measurements behind these options.
     */
    private static final List<String> STANDARD_NODE = List.of(
            "-XX:+UseG1GC",
            "-XX:+AlwaysPreTouch",
            "-XX:MaxTenuringThreshold=1",
            // The young generation is fixed, so a larger heap would not shorten the pauses (journal/memory-budget.md).
            "-XX:GCTimeRatio=1",
            // No marking starts during mixed collections, and large transactions fill the heap within eight of them.
            "-XX:G1MixedGCCountTarget=2",
            "-XX:MetaspaceSize=128m",
            "-XX:ParallelGCThreads=4",
            "-XX:CICompilerCount=3",
            "-XX:Tier3DelayOn=1",
            "-XX:Tier3DelayOff=1",
            "-XX:+UseTransparentHugePages");

    /**
     * A failover or a migration takes branches that have never run, and would discard the hot code while a backlog forms.
     * Without that speculation, SQL takes about 13% more processor time and a router 9% (journal/restart-cost.md).
     */
    private static final List<String> NO_SPECULATION = List.of(
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:TypeProfileLevel=0",
            "-XX:-ProfileExceptionHandlers");

    /** Arenas grow in steps large enough for huge pages, and serve the blocks of memtables without new mappings. */
    private static final String STANDARD_NODE_MALLOC =
            "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.tcache_count=64:glibc.malloc.mmap_threshold=33554432";

    /** Each arena keeps up to this much free memory, but threads that share one wait for each other. */
    private static final long SLACK_BYTES_PER_ARENA = 64L << 20;

    private static final int MIN_ARENA_COUNT = 2;
    private static final int MAX_ARENA_COUNT = 64;
    private static final String ARENA_LIMIT = "glibc.malloc.arena_max=";

    /**
     * The serial collector would need less memory, but on a busy host its full collections exceed the primary timeout
     * (journal/small-profile.md). Periodic collections return the heap of an idle node to the operating system.
     */
    private static final List<String> SMALL_NODE = List.of(
            "-XX:+UseG1GC",
            "-Xms8m",
            "-Xmx256m",
            "-XX:NewSize=2m",
            "-XX:MaxNewSize=64m",
            "-XX:MaxGCPauseMillis=50",
            "-XX:MinHeapFreeRatio=10",
            "-XX:MaxHeapFreeRatio=20",
            "-XX:G1PeriodicGCInterval=10000",
            // Unloading is most of the remark pause, which exceeds the primary timeout on a saturated host.
            "-XX:-ClassUnloadingWithConcurrentMark",
            // Without unloading, only a full collection frees compiled code.
            "-XX:ReservedCodeCacheSize=128m",
            "-XX:MetaspaceSize=96m",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
            "-XX:TrimNativeHeapInterval=5000");

    private static final List<String> ROUTER =
            List.of("-XX:+UseSerialGC", "-Xms192m", "-Xmx1g", "-Xmn96m", "-XX:MaxTenuringThreshold=2");

    private static final List<String> COORDINATOR =
            List.of("-XX:+UseSerialGC", "-Xms32m", "-Xmx512m", "-XX:TieredStopAtLevel=1");

    /** The standard output is the pipe to the node, so the JVM must not print to it. */
    private static final List<String> BUILD_WORKER = List.of(
            "-XX:+UseSerialGC",
            "-Xms32m",
            "-Xmn16m",
            "-XX:MetaspaceSize=64m",
            // A compiler thread gets as little of a busy machine as each task, which runs slow code meanwhile.
            "-XX:CICompilerCount=4",
            "--enable-native-access=ALL-UNNAMED",
            "-Xlog:disable",
            "-XX:+DisplayVMOutputToStderr");

    private JvmOptions() {}

    /** Returns the command with which a node starts its worker process, on its own JDK and code. */
    public static List<String> createWorkerCommand(Class<?> mainClass, long heapBytes) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(COMMON);
        command.addAll(QUICK_COMPILATION);
        command.addAll(BUILD_WORKER);
        Installation.findClassArchive().ifPresent(archive -> command.add("-XX:SharedArchiveFile=" + archive));
        command.addAll(
                List.of("-Xmx" + (heapBytes >> 20) + "m", "-cp", Installation.getClassPath(), mainClass.getName()));
        return command;
    }

    /** Returns the file that the JVM of {@code node} creates when it exits with an {@code OutOfMemoryError}. */
    public static Path getOutOfMemoryMarker(NodeConfig node) {
        return node.dataDirectory().toAbsolutePath().resolve("out-of-memory");
    }

    /** Returns the environment variables that configure the C library of the process, and those that its options use. */
    public static Map<String, String> listEnvironment(ProcessConfig process, ClusterConfig cluster) {
        Map<String, String> variables = new TreeMap<>();
        if (process instanceof NodeConfig node) {
            variables.put(MARKER_VARIABLE, getOutOfMemoryMarker(node).toString());
            if (System.getenv(MALLOC_VARIABLE) == null) {
                variables.put(
                        MALLOC_VARIABLE,
                        cluster.memoryProfile() == MemoryProfile.SMALL
                                ? ARENA_LIMIT + MIN_ARENA_COUNT
                                : selectStandardMalloc(node, cluster));
            }
        }
        return variables;
    }

    private static String selectStandardMalloc(NodeConfig node, ClusterConfig cluster) {
        long arenaCount = NodeMemory.forNode(node, cluster).getAllocatorSlackBytes() / SLACK_BYTES_PER_ARENA;
        return STANDARD_NODE_MALLOC + ":" + ARENA_LIMIT + Math.clamp(arenaCount, MIN_ARENA_COUNT, MAX_ARENA_COUNT);
    }

    private static List<String> listStandardNodeOptions(NodeMemory memory) {
        List<String> options = new ArrayList<>(STANDARD_NODE);
        options.addAll(QUICK_COMPILATION);
        options.addAll(NO_SPECULATION);
        options.addAll(List.of(
                "-Xmx" + (memory.getHeapBytes() >> 20) + "m",
                "-Xms" + (memory.getInitialHeapBytes() >> 20) + "m",
                "-Xmn" + (memory.getYoungGenerationBytes() >> 20) + "m"));
        return options;
    }

    public static List<String> listOptions(ProcessConfig process, ClusterConfig cluster) {
        MemoryProfile profile = cluster.memoryProfile();
        List<String> options = new ArrayList<>(COMMON);
        Installation.findClassArchive()
                .ifPresent(archive -> options.addAll(List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:cds=off")));
        if (process instanceof NodeConfig) {
            options.add(MARKER_OPTION);
        }
        if (profile == MemoryProfile.SMALL) {
            // At its preferred address the class-data archive needs no relocation, so all nodes share its pages.
            options.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
        }
        options.addAll(
                switch (process) {
                    case NodeConfig node ->
                        profile == MemoryProfile.SMALL
                                ? SMALL_NODE
                                : listStandardNodeOptions(NodeMemory.forNode(node, cluster));
                    case RouterConfig _ ->
                        Stream.concat(ROUTER.stream(), NO_SPECULATION.stream()).toList();
                    case CoordinatorConfig _ -> COORDINATOR;
                });
        Arrays.stream(System.getenv().getOrDefault(OVERRIDE_VARIABLE, "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(options::add);
        return options;
    }
}
