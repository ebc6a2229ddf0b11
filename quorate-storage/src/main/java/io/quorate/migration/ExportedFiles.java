package io.quorate.migration;

import io.quorate.platform.Directories;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between the directory tree of the builds' files and their names in a snapshot, which has no directories. */
public final class ExportedFiles {
    private static final String PREFIX = "build-";
    private static final char SEPARATOR = '_';

    /** The build id, the directory of the attempt, and the file. */
    private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d+)_([a-z]+-\\d+)_(\\w.*)");

    private ExportedFiles() {}

    public static boolean isBuildFile(String name) {
        return NAME.matcher(name).matches();
    }

    public static boolean containsBuilds(Path snapshot) throws IOException {
        return Directories.listChildren(snapshot).stream()
                .anyMatch(file -> isBuildFile(String.valueOf(file.getFileName())));
    }

    /** Moves the files below {@code root}, if it exists, into {@code snapshot}, and deletes {@code root}. */
    static void moveToSnapshot(Path root, Path snapshot) throws IOException {
        if (Files.notExists(root)) {
            return;
        }
        for (Path path : Directories.listRecursively(root)) {
            if (Files.isRegularFile(path)) {
                Files.move(
                        path,
                        snapshot.resolve(
                                PREFIX + root.relativize(path).toString().replace(File.separatorChar, SEPARATOR)));
            }
        }
        Directories.deleteRecursively(root);
    }

    /** Durably moves the builds' files from {@code snapshot} to a new tree at {@code root}. */
    static void moveFromSnapshot(Path snapshot, Path root) throws IOException {
        Directories.deleteRecursively(root);
        Files.createDirectories(root);
        for (Path file : Directories.listChildren(snapshot)) {
            Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
            if (name.matches()) {
                Files.move(
                        file,
                        Files.createDirectories(root.resolve(name.group(1), name.group(2)))
                                .resolve(name.group(3)));
            }
        }
        Directories.listRecursively(root).stream().filter(Files::isDirectory).forEach(Directories::syncDirectory);
    }
}
