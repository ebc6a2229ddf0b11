package io.quorate.testing;

import io.quorate.cluster.local.LaunchOptions;
import io.quorate.platform.Directories;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A defect that a test injects to show that a checker detects it. A patched copy of one production source file is
 * compiled into an overlay directory, so the product has no defect switch.
 *
 * @param className the top-level production class to patch
 * @param original source text that must occur exactly once in it, ignoring white space
 */
public record SeededDefect(String className, String original, String replacement) {
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    /** Compiles {@code defects} under {@code directory}, and returns the options of processes that have them. */
    public static LaunchOptions createLaunchOptions(List<SeededDefect> defects, Path directory) throws IOException {
        Path overlay = directory.resolve("overlay");
        for (SeededDefect defect : defects) {
            defect.compileOverlay(overlay);
        }
        String classPath = overlay
                + File.pathSeparator
                + LaunchOptions.forTemporaryCluster().classPath();
        return new LaunchOptions(true, false, classPath, List.of());
    }

    /** Writes the patched classes to {@code outputDirectory}, which must precede the product on a class path. */
    public void compileOverlay(Path outputDirectory) throws IOException {
        Path source = findSource();
        Path patchedSource = Files.createDirectories(outputDirectory).resolve(source.getFileName());
        Files.writeString(patchedSource, patchSource(Files.readString(source)));
        ByteArrayOutputStream diagnostics = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        diagnostics,
                        diagnostics,
                        "-proc:none",
                        "-cp",
                        CLASS_PATH,
                        "-d",
                        outputDirectory.toString(),
                        patchedSource.toString());
        if (exitCode != 0) {
            throw new IllegalStateException(
                    "cannot compile the patched " + className + ": " + diagnostics.toString(StandardCharsets.UTF_8));
        }
    }

    /** Returns a loader with its own copy of every product and test class, and this defect. */
    public URLClassLoader createClassLoader(Path outputDirectory) throws IOException {
        compileOverlay(outputDirectory);
        List<URL> urls = new ArrayList<>();
        urls.add(outputDirectory.toUri().toURL());
        for (String element : CLASS_PATH.split(File.pathSeparator, -1)) {
            urls.add(Path.of(element).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    /** Searches every module. The working directory of a test is the directory of its own module. */
    private Path findSource() throws IOException {
        Path relativePath = Path.of("src/main/java", className.replace('.', '/') + ".java");
        return Directories.listChildren(Path.of("..")).stream()
                .map(module -> module.resolve(relativePath))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no module contains " + relativePath));
    }

    private String patchSource(String source) {
        String expression = original.chars()
                .filter(character -> !Character.isWhitespace(character))
                .mapToObj(character -> Pattern.quote(Character.toString(character)))
                .collect(Collectors.joining("\\s*"));
        Matcher matcher = Pattern.compile(expression).matcher(source);
        long matchCount = matcher.results().count();
        if (matchCount != 1) {
            throw new IllegalStateException(
                    "cannot patch %s: matchCount=%d, expected 1, for: %s".formatted(className, matchCount, original));
        }
        return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
    }
}
