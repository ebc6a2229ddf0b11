package io.quorate;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Enforces the package table in docs/architecture.md. */
class ArchitectureTest {
    private static final Map<String, List<String>> ALLOWED_DEPENDENCIES = Map.ofEntries(
            entry("base", List.of()),
            entry("platform", List.of()),
            entry("replication", List.of()),
            entry("schema", List.of()),
            entry("mysql", List.of("schema")),
            entry("cluster", List.of()),
            entry("log", List.of("replication")),
            entry("store", List.of("schema")),
            entry("migration", List.of("store", "schema")),
            entry("sql", List.of("store", "schema")),
            entry("importer", List.of("cluster", "schema", "store", "sql")),
            entry(
                    "node",
                    List.of(
                            "replication",
                            "schema",
                            "mysql",
                            "cluster",
                            "log",
                            "store",
                            "migration",
                            "sql",
                            "importer")),
            entry("router", List.of("cluster", "mysql", "schema")),
            entry("coordinator", List.of("cluster", "mysql", "schema")),
            entry("workload", List.of("cluster")));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.quorate");

    static Stream<String> listRestrictedPackages() {
        return ALLOWED_DEPENDENCIES.keySet().stream().sorted();
    }

    private static Stream<String> listPackages() {
        return Stream.concat(listRestrictedPackages(), Stream.of("cli"));
    }

    private static String[] toPatterns(Stream<String> packageNames) {
        return packageNames.map(name -> "io.quorate." + name + "..").toArray(String[]::new);
    }

    @ParameterizedTest
    @MethodSource("listRestrictedPackages")
    void dependsOnlyOnAllowedPackages(String packageName) {
        List<String> allowed = ALLOWED_DEPENDENCIES.get(packageName);
        Stream<String> forbidden = listPackages()
                .filter(name -> !name.equals(packageName)
                        && !List.of("base", "platform").contains(name)
                        && !allowed.contains(name));
        noClasses()
                .that()
                .resideInAnyPackage(toPatterns(Stream.of(packageName)))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPatterns(forbidden))
                .check(CLASSES);
    }

    @Test
    void listsEveryPackage() {
        classes()
                .that()
                .doNotHaveSimpleName("package-info")
                .should()
                .resideInAnyPackage(toPatterns(listPackages()))
                .check(CLASSES);
    }

    @Test
    void keepsReplicationFreeOfIoThreadsAndClocks() {
        noClasses()
                .that()
                .resideInAPackage("io.quorate.replication..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.net..",
                        "java.nio.file..",
                        "java.nio.channels..",
                        "java.util.concurrent..",
                        "io.netty..",
                        "io.quorate.platform..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
    }

    @Test
    void usesRocksDbOnlyInStore() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.quorate.store..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.rocksdb..")
                .check(CLASSES);
    }

    @Test
    void marksEveryPackageForNullness() {
        Stream<String> unmarkedPackages = CLASSES.stream()
                .map(JavaClass::getPackage)
                .distinct()
                .filter(javaPackage -> !javaPackage.isAnnotatedWith(NullMarked.class))
                .map(JavaPackage::getName);
        assertThat(unmarkedPackages).isEmpty();
    }
}
