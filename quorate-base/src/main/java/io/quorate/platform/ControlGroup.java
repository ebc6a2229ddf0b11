package io.quorate.platform;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A control group that may limit this process. Its directory need not exist. */
record ControlGroup(Path directory, boolean isVersion2) {
    /**
     * Returns the groups of this process and their ancestors for {@code controller}, in the file system at {@code root}.
     * In a container, the mount point may be the process's own group, and the rest of the path does not exist.
     */
    static List<ControlGroup> listGroups(Path root, String controller) {
        List<ControlGroup> groups = new ArrayList<>();
        for (String line : HostLoadSampler.readOptionalFile(
                        root.resolve("proc/self/cgroup").toString())
                .lines()
                .toList()) {
            String[] fields = line.split(":", 3);
            if (fields.length < 3) {
                continue;
            }
            boolean isVersion2 = fields[1].isEmpty();
            if (isVersion2 || List.of(fields[1].split(",", -1)).contains(controller)) {
                Path mountPoint = root.resolve("sys/fs/cgroup").resolve(isVersion2 ? "" : controller);
                for (Path directory = Path.of(mountPoint + fields[2]).normalize();
                        directory != null && directory.startsWith(mountPoint);
                        directory = directory.getParent()) {
                    groups.add(new ControlGroup(directory, isVersion2));
                }
            }
        }
        return groups;
    }
}
