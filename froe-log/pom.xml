<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.froe</groupId>
    <artifactId>froe</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>froe-log</artifactId>
  <description>The write-ahead log: its format, writer, reader and sealer.</description>

  <dependencies>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-log-service</artifactId>
    </dependency>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-compression</artifactId>
    </dependency>
    <dependency>
      <groupId>io.froe</groupId>
      <artifactId>froe-simulation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
