package io.quorate.cli.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DumpCheckerTest {
    @Test
    void acceptsSupportedDump() throws IOException {
        DumpChecker.Report report = checkDump("""
                -- A comment; with a semicolon;
                /*!40101 SET @OLD_SQL_MODE=@@SQL_MODE, SQL_MODE='NO_AUTO_VALUE_ON_ZERO' */;
                CREATE DATABASE /*!32312 IF NOT EXISTS*/ `shop` /*!80016 DEFAULT ENCRYPTION='N' */; USE shop;
                CREATE TABLE `t` (`id` int NOT NULL, `v` enum('a;','a,'), PRIMARY KEY (`id`)) ENGINE=InnoDB;
                /*!40000 ALTER TABLE `t` DISABLE KEYS */;
                INSERT INTO `t` VALUES (1,'a;
                DELIMITER x
                b')""");

        assertThat(report).isEqualTo(new DumpChecker.Report(6, List.of()));
    }

    @Test
    void listsEveryUnsupportedFeatureWithItsLine() throws IOException {
        DumpChecker.Report report = checkDump("""
                --
                -- Table structure
                CREATE TABLE t (
                  flags POINT,
                  day date,
                  FULLTEXT KEY (flags),
                  CONSTRAINT parent FOREIGN KEY (day) REFERENCES days (day)
                );
                INSERT INTO t VALUES ('a','2024-01-01'),('a','0000-00-00');
                DELIMITER ;;
                /*!50003 CREATE*/ /*!50017 DEFINER=`root`@`localhost`*/ /*!50003 TRIGGER x BEFORE INSERT ON t
                FOR EACH ROW BEGIN SET NEW.day = NULL;
                END */;;
                DELIMITER ;
                /*!50001 CREATE VIEW v AS SELECT 1 */;
                """);

        assertThat(report.problems())
                .extracting(problem -> problem.line() + " " + problem.message().replaceFirst(".*support ", ""))
                .containsExactly(
                        "3 'data type POINT'",
                        "3 'FULLTEXT indexes'",
                        "9 'zero dates in DATE, DATETIME and TIMESTAMP columns'",
                        "11 'triggers'",
                        "15 'views'");
    }

    @Test
    void listsUnsupportedFeaturesThatShareADefinition() throws IOException {
        DumpChecker.Report report = checkDump("""
                CREATE TABLE t (
                  price int ZEROFILL INVISIBLE REFERENCES storage (id) ON UPDATE CASCADE,
                  total int GENERATED ALWAYS AS (EXP(price)) STORED, year year(2),
                  KEY (total), CONSTRAINT positive CHECK (LN(price) >= 0)
                ) ENGINE=CSV DATA DIRECTORY='/data' PARTITION BY HASH (price)""");

        assertThat(report.problems())
                .extracting(problem -> problem.message().replaceFirst(".*support ", ""))
                .containsExactly(
                        "'column attribute ZEROFILL'",
                        "'column attribute INVISIBLE'",
                        "'ENGINE=CSV'",
                        "'table option DATA'",
                        "'partitioning'",
                        "'function EXP in a generated column or CHECK constraint'",
                        "'data type YEAR(2)'",
                        "'function LN in a generated column or CHECK constraint'");
    }

    private static DumpChecker.Report checkDump(String dump) throws IOException {
        return DumpChecker.checkDump(new ByteArrayInputStream(dump.getBytes(UTF_8)));
    }
}
