<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.froe</groupId>
    <artifactId>froe</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>froe-testing</artifactId>
  <description>The history checker, fault injection, the simulated cluster and the cluster tests.</description>

  <dependencies>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-simulation</artifactId>
    </dependency>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit-junit5</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.google.cloud</groupId>
      <artifactId>google-cloud-bigtable</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.kerby</groupId>
      <!-- The version of Hadoop's Kerby libraries. -->
      <artifactId>kerb-simplekdc</artifactId>
      <version>2.0.3</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>commons-io</groupId>
          <artifactId>commons-io</artifactId>
        </exclusion>
        <exclusion>
          <groupId>com.nimbusds</groupId>
          <artifactId>nimbus-jose-jwt</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <id>full</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-failsafe-plugin</artifactId>
            <executions>
              <execution>
                <!-- These tests saturate the processors or the disk, so they run one at a time. -->
                <id>exclusive</id>
                <goals>
                  <goal>integration-test</goal>
                </goals>
                <configuration>
                  <groups>exclusive</groups>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
