package io.quorate;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the links of the Markdown files, and the pages that the sources, scripts and deployment files mention. */
class DocumentationLinkTest {
    private static final Path ROOT = Path.of("..");

    private final LinkChecker checker = new LinkChecker(ROOT);

    @Test
    void resolvesEveryRelativeLink() throws IOException {
        List<Path> pages = new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
        listFiles(List.of(ROOT.resolve("docs"), ROOT.resolve("journal"))).stream()
                .filter(path -> path.toString().endsWith(".md"))
                .forEach(pages::add);

        assertThat(pages).contains(ROOT.resolve("docs/architecture.md"), ROOT.resolve("journal/README.md"));
        assertThat(collectFailures(pages, checker::findBrokenLinks)).isEmpty();
    }

    @Test
    void resolvesEveryPageThatSourcesMention() throws IOException {
        List<Path> directories = new ArrayList<>(List.of(ROOT.resolve("bin"), ROOT.resolve("deploy")));
        try (var modules = Files.newDirectoryStream(ROOT, "quorate-*")) {
            modules.forEach(module -> directories.add(module.resolve("src")));
        }
        List<Path> files = listFiles(directories);

        assertThat(files).contains(ROOT.resolve("quorate-cli/src/main/java/io/quorate/package-info.java"));
        assertThat(collectFailures(files, checker::findBrokenMentions)).isEmpty();
    }

    @Test
    void reportsMissingFilesAndHeadings(@TempDir Path root) throws IOException {
        // The names are concatenated so that this file does not mention them.
        String directory = "docs" + "/";
        Files.createDirectory(root.resolve(directory));
        Path page = Files.writeString(root.resolve(directory + "a.md"), """
                # The `x` option, again

                [a](#the-x-option-again) [b](https://example.com/b.md) `[c](code.md)` [d](#comment) ![e](e.png) [f][f]

                | Link |
                |---|
                | [g](a.md#absent) |

                ```sh
                # comment
                ```

                [f]: f.md
                """);
        Path source = Files.writeString(root.resolve("source"), "%1$sa.md, %1$sb.md.".formatted(directory));

        assertThat(new LinkChecker(root).findBrokenLinks(page))
                .containsExactly("#comment", "e.png", "f.md", "a.md#absent");
        assertThat(new LinkChecker(root).findBrokenMentions(source)).containsExactly(directory + "b.md");
    }

    private static List<Path> listFiles(List<Path> directories) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path directory : directories) {
            Directories.listRecursively(directory).stream()
                    .filter(path ->
                            Files.isRegularFile(path) && !path.toString().contains("node_modules"))
                    .forEach(files::add);
        }
        return files;
    }

    private static List<String> collectFailures(List<Path> files, Function<Path, List<String>> findBroken) {
        return files.stream()
                .flatMap(file -> findBroken.apply(file).stream().map(link -> ROOT.relativize(file) + ": " + link))
                .toList();
    }
}
