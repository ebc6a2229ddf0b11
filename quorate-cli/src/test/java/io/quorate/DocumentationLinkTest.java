package io.quorate;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks that each relative link of the README, the changelog and the manual names a file, and a heading in it. */
class DocumentationLinkTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^():#\\s]*)(?:#([^()\\s]+))?\\)");

    @Test
    void resolvesEveryRelativeLink() throws IOException {
        List<Path> pages = new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
        Directories.listRecursively(ROOT.resolve("docs")).stream()
                .filter(path -> path.toString().endsWith(".md"))
                .forEach(pages::add);
        List<String> brokenLinks = new ArrayList<>();
        int linkCount = 0;
        for (Path page : pages) {
            for (MatchResult link :
                    RELATIVE_LINK.matcher(Files.readString(page)).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
                    brokenLinks.add(ROOT.relativize(page) + ": " + link.group());
                }
                linkCount++;
            }
        }

        assertThat(linkCount).isPositive();
        assertThat(brokenLinks).isEmpty();
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.startsWith("#"))
                .map(heading -> heading.replaceAll("^#+ |[^\\w -]", "")
                        .replace(' ', '-')
                        .toLowerCase(Locale.ROOT))
                .toList();
    }
}
